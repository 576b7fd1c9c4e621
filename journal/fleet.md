# 600 servers under the main benchmark

## The questions for more machines
On one machine, a campaign of 60 servers passes, with zones. Loopback has no round trip, tmpfs has no write-back, and one machine holds about 1,000 tenants of 200 MB.

1. **A rehearsal at an eighth of the size.** How much time, disk and CPU does a tenant's setup take on hosts with real disks and a network, and which rate uses half of their CPU? Those figures size the large run.
2. **The large run.** Does this design recover from six rack losses and a zone's with 600 servers and 40,000 tenants of 200 MB and more, where an earlier one collapsed at the fourth? Their working sets alone are about 1 TB.

The first rehearsal overloaded its hosts before any fault, so it left a third: **do hosts of four cores with three servers each, at 0.4 requests a second for a tenant, stay under half of their CPU and within their disks?**

They do, at 23%. The large run then had 200 such hosts.

Its first answers took 293 / 3,824 ms (median / p99) after the racks' losses, and 65% failed after the zone's. Those samples were of a twelfth of the tenants. The three runs took 17, 22 and 279 core-hours.

4. **Where does the time go at 600 servers?** The large run kept the samples of two clients and no server's timeline, so it could not divide a first answer into detection, CPU, the store and peers, nor say which machines were last. Loopback cannot either: its detection has no round trip, and its servers share their cores. The same layout runs on `a657a6ed`, with each machine's counters and every request's log line.
5. **Do the changes that followed hold at that size?** They concern the store's shared link, slow machines and a zone's CPU, and were measured only in models and on one machine. The same command runs again. A smaller fleet would have neither the slow machines nor 600 peers for each server, and could not be compared.

6. **Do the fixes of bugs 362 to 368, and the shorter detection, bring 600 servers within twice the limit?** One machine has no stolen CPU that differs between servers, no shared egress of 600 readers, and too few partners for each server to show uneven placement. The command is that of question 5. A rehearsal with 18 servers first checks that the current build gets through the setup on separate machines.
7. **Do slower background reads and the later admission end a zone's timeouts?** One machine lacks the network's CPU, which was two fifths of the survivors' load. 54 servers with the large run's tenants and requests for each machine are enough, as every survivor was saturated alike.

## What did not scale in the benchmark
| Problem | Change |
|---|---|
| A fixed timetable either idles or misses its first losses | A coordinator starts it when all clients are ready, and aborts a failed setup within a second |
| A gateway held a connection for each request in flight, which [exhausted the shards' descriptors](rack-loss.md#what-stalled-the-rehearsals) | One HTTP/2 connection to each shard. 12 shards of 8 cores served 170,000 requests, or 7 GB, a second |
| Each client listed all tenants, and fetched the whole trace | It asks for its own. A role without tenants reads the fleet's statistics |
| Each tenant's client parsed 600 URLs, and finished requests stayed in memory | 16 seeds; results are collected as they arrive |
| The hash gives the busiest of 16 shards 1.62 times the mean share of prefixes | 12 shards, for which it is 1.22 |

One call of `pagefill token` in 4,000 ended with SIGSEGV, in glibc's `pthread_detach` of an exiting thread. `32a3ad79` joins the threads.

## The rehearsals
Both had 72 servers and 4,800 tenants, and lost two of 12 racks and then a zone.

| | First | Second |
|---|---|---|
| Server hosts; requests a second | 12 of 6 cores; 4,800 | 24 of 4 cores; 1,920 |
| CPU before any fault | 75%, with 4% of requests failing | 23% |
| The mix at the racks' losses | Not saved | 223 / 618 and 361 / 1,716 |
| The mix at the zone's loss | Takeovers of up to 97 s | 1,880 at the median; 13% failed |

A request of this traffic costs 3.3 ms of server CPU on loopback, with a flat profile. Most tenants send less than one a second, so caches are cold and each read needs a vote. My wrong guess was that one request a second for each tenant would use half of the CPU.

## What failed in the product
Nine servers on three cores reproduce the zone's collapse in three minutes, at roughly three times their capacity: a campaign of 540 tenants of 200 MB with `--rate 540 --racks 9 --zones 3 --losses crash:25-55:zone`, and `taskset` giving each zone one core. Each figure is one run on a busy machine.

| Finding | Change | Gain |
|---|---|---|
| A takeover's manifest and log reads waited behind the tenant's misses, most of them for expired requests. Late timers look like a queue in the store, so the tenant's window allowed one read at a time | Whole objects go first (`e4f7fe1a`) | Median takeover 3.9 s, from 31 s twice. The build also had `c96a4676` and others, so that is not this change alone |
| A new server calls every member, and each listed its record. Starting 300 servers made 338,000 listings, of which 182,000 were throttled | Beyond three unknown senders, they share a listing (`b0bc9c12`) | 600 servers started in 30 s with 39 throttled requests, at 50 ms apart instead of 20 |
| 25 to 40% of reads waited over 25 ms for a vote, and then sent a GET and a LIST | The timeout adds four round trips (`0f52b9e5`) | None in the collapse. The large run had under 1.5%, at a lower load |
| Every request sent its own settlement of each abandoned write: 1,500 a second, beside 900 writes | They share one (`b01eea94`) | None in the collapse |
| Requests waited 1.7 s for a turn, and none was refused, as only 150 waited | A wait of 750 ms ends that exemption (`6a54ea9b`) | Refusals appear; goodput did not rise |

I expected the last three to end the collapse. With all five, most requests still fail for 25 s. The scheduler admits only the SQL of requests; run-ahead, store reads, standby loads and pings take the rest of each pass of the runtime.

### Settlements that never ended
After each overload, 0.02 to 1.5% of the tenants answered no request of their own client, although plain requests succeeded. I suspected a lost page read, and then the commit queue. A log line showed the settlement of an abandoned write waiting for a record that the log lacked, one epoch later. An owner's own seal dropped the entries without pages that it had not carried, since it compared txids. `0154cca7` fixes that, and has not run on a fleet.

## The large run
```sh
pagefill-bench campaign --host $IP --coordinator-host ... --store-hosts ... --client-hosts ... --server-hosts ... \
    --key-file cluster.key --servers-per-host 3 --racks 20 --zones 3 --serve-arg=--worker-threads=2 \
    --tenants 40000 --rate 20000 --miss-rate 200 --fill-duration 40s --min-free-space 200MB \
    --applications tracker:200MB,shop:200MB,chat:200MB,mail:200MB,tracker:500MB,shop:500MB,chat:500MB,mail:500MB,mail:1GB \
    --history-timeout 110s --read-back-timeout 75s \
    --losses crash:40-52,silent:68-80,crash:96-108,silent:124-136,crash:152-164,silent:180-192,crash:240-265:zone
```

It had a coordinator of 4 cores, 12 store hosts of 8, 24 clients of 4 and 200 server hosts of 4, all named by IP address. Each had 24 GB free on ext4, of which the setup took 6. The hosts started in 3.5 minutes. Templates and clones took 70 s, opens 135 s, histories 125 s, the wait for standbys 75 s, and the timetable 265 s. A script sampled every server's metrics each 8 s.

| Cause of the tail | Evidence |
|---|---|
| **Standbys were not loaded.** Incomplete owners had not finished their own working sets | 21% at the first loss and about 31% later. Maintenance reads were 1.3 GB/s until that loss. The median was 364 without a standby, and 265 with one |
| **The fills kept a queue.** Servers had learned their baselines in the setup, which had little idle time | 24 sampled baselines were 72 to 189 ms, against a true 55. The longest queue was 160 ms at the median, and other tenants' misses took 120 to 167 |
| **Detection and hops are slower than on loopback** | A tenant's first store request left 79 ms after the fault, and 172 at p90 |
| **Majority leases lapsed**, as their GET has 200 ms | 70 to 430 lapses a second. Their cost was not separated |
| **A few machines were slow, and kept their tenants** | Three had 438 of 635 false failovers until the zone's loss. One was 94% busy throughout, with a stalling disk. No server declared itself slow |
| **A zone is 29 lost tenants for each surviving core** | The survivors' CPU was saturated and the store's links were idle. Standbys were sent 286 GB in 25 s. 3,828 moves began, as the disks could not hold the fills |

Conditions that were not met: sizes up to 30 GB with a median of 1 GB, 1,000 samples for each p99, and the held-out schema. The zone's loss began at 53% CPU instead of 40, probably because the raised egress let earlier fills run.

### Mistakes in the method
- **A client had 1,667 tenants and 20,000 descriptors.** I had counted 5 sockets for a tenant, and the zone's loss needed over 12. My log of the machine's load then failed to open `/proc/stat`, which ended 22 clients with their samples and their record of the writes. That reading can no longer end a host, and a campaign refuses so many tenants. Use 48 clients of 2 cores. The rehearsals had the same ratio and survived, probably because their clients had fewer servers to try.
- The histories reached 42% of their length, and the wait for standbys covered one rack for 60 s. It now covers every rack that fails, for 3 minutes. Neither this change nor the previous one has run on a fleet. Allow 5 minutes more for the setup.
- Tenants that failed over during the setup, 548 of them, kept filling.

### What to try next
1. Let a baseline fall quickly once the store is faster than it, or measure it apart from the server's own CPU delay.
2. Cancel misses that no request waits for, and let fills and standby loads yield while requests wait for turns.
3. Slow a waiting request's pings by the server's recent jitter. The first rehearsal had 2.3 pings for each request.

## The runs with timelines
[where-the-time-goes.md](where-the-time-goes.md) has their tables. They have the large run's command with these changes:

```sh
--log-requests --median-size 125MB --history 25 --history-timeout 130s --standby-timeout 110s --read-back-timeout 100s \
--applications tracker:200MB,shop:200MB,chat:200MB,mail:200MB,tracker:500MB,shop:500MB,chat:500MB,mail:500MB,mail:1GB,mail:2500MB
```

There are 50 clients, two on each of 25 machines, as this network delays first packets among over 256 machines. Each host saves its report after each loss. The logs are on tmpfs.

| Condition of the targets | Here |
|---|---|
| Sizes from 200 MB to 30 GB, with a median of 1 GB | 78% of 200 MB, 14% of 500 MB, 6% of 1 GB and 1.7% of 2.5 GB. Larger working sets would not load within the setup |
| Owners with whole files, and loaded standbys | The disks hold only working sets. The setups ended after 9 to 10 minutes, with 32% and 11% of the first rack's standbys not loaded. The first one's histories reached three quarters of their length |
| 50% CPU before a rack's loss, and 40% before a zone's | See the tables. The machines' network and neighbours use more of it than the servers |
| A held-out schema; the long-tailed store | Left out |
| Fills to their end | Paused after 40 s |

A campaign did not keep the time at which a request reached the standby, so a request that started again after a takeover seemed to have been detected late: 269 ms instead of 106. The routers' log lines now supply it.

### The setup that never ended
The run of `16a380d8` was given up after 118 core-hours, before any tenant was open. The clients waited for every server to be `up`, and 108 of 600 were `draining`, as they had found themselves slow. `c72684ef` lets the setup go on. My rehearsals on loopback had no stolen CPU time.

These machines were noisier than the first run's: without any tenant, half lost 6% of their CPU to other machines, a quarter 15%, and a tenth 24%. So many of the declarations were right, but they did not last. Servers on 162 of the 200 machines made 4,066 of them in three minutes. One server switched its state every 3 or 4 s, at 29 to 53% of stolen time. From reading the code, each check asks 12 newly drawn peers whether they are much faster, and one draw of slow peers ends the shedding.

`69eea0c4` removed the rule for stolen time, and the run was repeated on it. The three clusters took 326, 118 and 320 core-hours.

An empty machine sent 4,300 TCP segments a second, against 10,000 before [the keepalive change](routing.md#keepalive-probes).

## The run after the fixes of the limits
`1e200862` ran the same command, and took 317 core-hours. [where-the-time-goes.md](where-the-time-goes.md#1e200862) has its tables. The histories were complete but for 24 requests; 203 others, of about 100 tenants, failed in every attempt, mostly by timeout. That was not traced. All 198,246 written rows and 40,000 audit logs, of 1,071,134 acknowledged writes, were read back correctly.

Two rehearsals had 18 servers on 6 machines, 600 tenants of 200 MB and 300 requests a second. `d613e2b9` took 160 / 761 after two racks' losses, and `b2bb88ee` 211 / 424, on machines with 4% and 13% of stolen CPU. They checked the setup, and are too unlike for a comparison. They did show a takeover's steps in series, and a write's lookup starting long after its pages.

### A zone's loss on 54 servers
`2eeb6255` ran on 18 machines in 9 racks, with 3,600 tenants of 200 and 500 MB and 1,800 requests a second, for 13 core-hours. It lost a rack silently, and a minute later a zone. No answer was wrong.

| Loss | Lost tenants | Busy before; after | First answers | Failed | All traffic that failed |
|---|---|---|---|---|---|
| A rack | 391 | 39%; 68% | 234 / 904 | 0 | 0 |
| A zone | 762 | 42%; 93% | 575 / 3,061 | 0 | 5.6%, two thirds of it by timeout |

**So timeouts remain.** The load was lighter than planned, since the returned rack owned no tenant and no earlier fill ran: a machine inherited 63 tenants, against 114 in the large run. Standbys were still sent 8.9 GB in those 25 s, so `38cf57c9` shows no gain here.

What to try next:
1. Put takeovers, votes and forwarded calls under the scheduler. Eight failed first requests of the large run all overlapped a takeover of 1.9 to 4.6 s, and a follower apparently never answered four that were reads.
2. Pace standby loads by the machine's idle CPU, since over a third of the work is outside the server's process.
3. Place standbys by request rate, so that no server inherits several of the busiest tenants.
4. Split the 110 ms between a takeover's decision and its PUT at 600 servers.

## The run on the final code
The question: do the later changes of admission, takeovers and lost clients, which one machine cannot load as 600 servers do, change the first answers and the zone's timeouts, and is every written row still read back? It repeats the command of the runs with timelines.

`8c6d60f2` took 297 core-hours; [where-the-time-goes.md](where-the-time-goes.md#8c6d60f2) has its tables. One first request of the six racks' mix failed, against 0.4%, but these machines lost 4% of their CPU to others, against 14%. The zone's timeouts remain. All 193,236 written rows and 40,000 audit logs, of 1,068,812 acknowledged writes, were read back correctly, and no server exited. 115 requests of the histories failed, and 232 were omitted.
