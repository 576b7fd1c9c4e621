# What the fixes of the limits gained, and what they cost

`d613e2b9` and `38cf57c9` ran alternately on a dedicated machine of 32 cores. The changes between them were timed together; their own entries say which were timed alone. Times are in ms, as median / p99. No answer was wrong, and no read-back failed.

## 16 servers
Three runs each of [the manual's command](../docs/performance.md#conditions). Each commit had its own client, store and templates.

| | `d613e2b9` | `38cf57c9` |
|---|---|---|
| The mix: 1,121 and 1,138 samples, none failed | 127 / 303; 91% within 200 | 126 / 307; 89% |
| Each run | 129 / 281, 119 / 250, 132 / 333 | 126 / 292, 127 / 257, 125 / 335 |
| The first loss; the fifth, which has most tenants | 149 / 315; 134 / 337 | 111 / 192; 152 / 318 |
| Indexed read; one that hits | 96 / 211; 32 / 108 | 94 / 228; 23 / 307 |
| List; join | 126 / 196; 147 / 333 | 126 / 242; 144 / 355 |
| Write | 178 / 331; 71% | 160 / 325; 76% |
| **Lost tenants' reads in the first 3 s** | 101 / 1,893; none failed | 115 / failed; 1.6% refused |
| **Other tenants' reads then** | 5.2 / 376; none failed | 11 / 3,099; 0.4% refused |
| MB sent to standbys in an outage | 1,166 | 1,761 |

**The mix gained nothing, and the seconds after a fault got worse in all three pairs.** That is [bug 480](bugs/480-standby-loads-delay-requests.md).

## Unfamiliar schemas
The small preset with `--rate 700 --held-out --applications clinic:200MB,crm:200MB`, and the client of `38cf57c9` for both. Eight seeds ran in two alternating batches of four. The host was contended, so the counts are more reliable than the times. `clinic` was kept out of tuning.

| `clinic`; `crm` | `d613e2b9` | `38cf57c9` |
|---|---|---|
| The mix | 189 / failed; 212 / failed | 229 / 1,652; 238 / 3,255 |
| Failed, of 369 to 402 | 26; 27 | 0; 4 |
| Store round trips of a list | 11.4; 16.5 | 1.5; 1.8 |
| Of a join | 24.2; 25.0 | 2.0; 3.8 |
| Median of a join | 3,537; 4,021 | 271; 597 |
| Of an indexed read | 96; 101 | 162; 150 |
| Of a write | 190; 204 | 361; 331 |
| Both: servers' CPU before a fault | 38% | 49% |
| Both: other tenants' failed reads, before a fault and after | 1 and 1 | 126 and 501 |

Lists and joins no longer take a round trip for each row. Indexed reads and writes beside them are slower, and the servers use more CPU. That was not traced; the fetches that were spread over seconds now come at once.
