# Running ahead across requests

## Problem
A page of 15 ORM statements took 0.7 to 2.7 s after a failover, against a target of 400 ms. Each statement is a request of its own, so run-ahead sees one at a time. With one round trip for each, the page still needs 7.6, although its dependency depth is four at most.

## Design
| Question | Choice and reason |
|---|---|
| Which statements belong together | Those that share a value. Most requests have no stream or client identity, and a pool interleaves them. 0, 1, limits, offsets and parameters that never vary do not count |
| Literals | They are values too, and are put back as literals, since a partial index needs them |
| Loops | A rule from a column to a single parameter predicts a statement for each row. Its support is the share of rows that were used, so opening one item of a list predicts nothing |
| Results | They are decoded from the response's JSON, only in sampled requests. The ordinary path builds no values |
| Sampling | Periods of 256 consecutive requests, or 100 ms, with 4, 16 and then 64 times as many skipped. A new shape restarts that |
| When to predict | Until 32 requests in a row have needed no page. A complete volume never predicts |
| Depth | A predicted statement's rows start the next ones. Its pass on sketches already has the true integer keys, so those successors start before any page arrives |
| Budget | A token bucket that a client's statement refunds. Right predictions cost nothing, so only wrong ones are limited |

## What failed
**One count for each rule is not enough.** The first statement of a page is usually also a point read of its own, 20 times as frequent. So the page must be recognized at its second statement. The first version assumed that any matching rule meant that the source's other rules would follow, in proportion to their counts. But popular keys link unrelated requests, as a read and a write of one row, and each such rule then started a whole page. In an overloaded rack loss, predictions read 11 to 15 MB and clients asked for 0.3 to 2. Each rule now counts its support after each other rule, which is the conditional probability itself.

**One shape serves several purposes.** Django reads a post's author and its commenters with the same statement, and the author's successors were predicted for every commenter: 45% of the predicted bytes. The rule that led to a statement is now a context too, and a frequent context overrides the overall support.

## Results
| An ORM page of 15 statements | Without | With |
|---|---|---|
| `standby_cache`, a history of 1,000, 120 samples: round trips; kB | 7.6; 90 | 2.2; 93 |
| The same with a history of 50, where a third of the tenants have never sent the page | | 3.1; 141 |
| Django 5.2 on 217 MB, three servers, after five pages; median of nine, on a busy machine | 1,057 ms | 218 and 287 ms |
| The same inside `atomic()` | 928 ms | 202 and 298 ms |
| `rack-loss`, 10 samples: median and maximum from the fault | | 344 and 801 ms |

The Django page has a UUID key, a one-to-one relation, a many-to-many join, `prefetch_related`, a loop over rows, `count()` and `exists()`. Its runs used the first version.

## What remains
- In `rack-loss` at `b744603`, predictions still read 3 MB of pages in an outage of 5 s for 20 tenants, and clients sent the statements of a tenth to a third of that. The egress is 70 MB. The probable cause is that the benchmark repeats a short history, whose chance links then look like rules. [A repeated statement now teaches none](first-answer-cpu.md#changes).
- Prediction adds 0.7 store requests and 2 kB to a cold point read, for a reason that was not found.
- A tenant that has never sent a sequence gets no prediction. Tenants with one schema could share rules, but one tenant would then choose statements that run on another's data.
- A rule has one source. A parameter from any other statement, or one that the application computes, takes its last value.
- A new sequence of a stable tenant is learned only in the next period, up to 260,000 requests later.
