# Journal

Each file records one design decision: the problem, the options with their numbers, and what failed. Its figures are those of the commits that it names; [the manual](../docs/performance.md) has the current ones. [`bugs/`](bugs) has the cause and the fix of each numbered bug.

## The main job

- [The targets and their figures](targets.md)
- [What the fixes of bugs 285 to 437 cost](cost-of-fixes.md)
- [What the fixes of the limits gained, and what they cost](speed-changes.md)
- [What the fixes of bugs 387 to 554 cost](cost-of-remaining-fixes.md)
- [The main job after the fixes](final-figures.md)
- [A main benchmark whose inputs do not decide its result](main-benchmark.md)
- [Benchmark data that needs no reference copy](benchmark-data.md)
- [600 servers under the main benchmark](fleet.md)
- [Where the time goes at 600 servers](where-the-time-goes.md)
- [Losing a rack on real machines](rack-loss.md)
- [Cutting round trips to the dependency depth](round-trips.md)
- [The bytes, rounds and CPU of a first answer](first-answer-cost.md)
- [Where the milliseconds of a first answer go](first-answer-timelines.md)
- [Who gets the CPU in the first 200 ms](first-answer-cpu.md)
- [When a standby takes over](takeover-timeout.md)
- [The round trips of a takeover](takeover-round-trips.md)
- [Leaf sketches](leaf-sketches.md)
- [Fabricated values](fabricated-values.md)
- [The time limits of a pass of run-ahead](pass-time-limits.md)
- [Choosing a standby's pages by measured benefit](standby-selection.md)
- [Running ahead across requests](statement-prediction.md)
- [Reloading standbys after a rack loss](standby-reload.md)
- [A busy tenant after its failover](busy-tenant.md)
- [Opening a tenant from the bucket](cold-open.md)
- [A burst of opens on several servers](open-bursts.md)
- [Knowing the route before the failure](routing.md)
- [Fetching pages before the verdict](early-hedges.md)

## The store and the fill

- [Misses under a saturated egress](misses-first.md)
- [The store's bytes after a rack loss](egress-after-a-loss.md)
- [Backlogs of misses beside an idle link](false-backlogs.md)
- [The order of the fill](fill-order.md)
- [Scheduling the fill against misses](fill-scheduler.md)
- [Hedges, retries and yielding in a failover](hedged-requests.md)
- [Duplicate requests and retries](duplicate-requests.md)
- [Read-ahead for scans](scan-read-ahead.md)
- [Detecting scans from real misses](scan-detection.md)
- [Speed and memory of import and restore](restore-speed.md)
- [A smaller store client, by ablation](store-client.md)
- [Recovering from an overloaded store](store-overload.md)
- [Not trusting what a store's reply seems to say](store-deviations.md)
- [The S3 bill](store-bill.md)
- [The stand-in store](stand-in-store.md)

## Storage

- [Order of pages in a layer](layout.md)
- [Page versions in the VFS, instead of a WAL](page-versions.md)
- [Transactions larger than memory](large-transactions.md)
- [Verified local reads](local-reads.md)
- [Compaction thresholds](compaction.md)
- [What may be deleted, and by whose settings and clock](collection-and-retention.md)
- [Telling a lost log record from a failed pipeline](lost-log-records.md)
- [The write-ahead log](write-ahead-log.md)
- [A failed, full or stalled disk](failing-disks.md)
- [Undo: restore in place and undeletion](undo.md)
- [Provisioning through the admin API](provisioning.md)
- [A consistent copy in a second bucket](disaster-recovery.md)
- [Importing a database that is not at rest](import-consistency.md)
- [Moving in without a freeze](migration.md)

## The cluster

- [Replica groups](replica-groups.md)
- [The majority lease](majority-lease.md)
- [Leases and failure detection](leases-and-detection.md)
- [Silent routers](silent-routers.md)
- [When a run without a client stops](lost-clients.md)
- [Placement without a planner](placement.md)
- [Zones](zones.md)
- [Slow servers](slow-servers.md)
- [A loss during a recovery](loss-during-recovery.md)
- [Failovers from servers that stall](stalling-servers.md)
- [One budget for repair work](repair-budget.md)
- [Overload after the loss of a zone](cpu-pressure.md)
- [Admitting requests that miss pages](cold-admission.md)
- [Closing idle tenants](idle-tenants.md)
- [Proving that peers serve the same bucket](bucket-identity.md)
- [Rolling upgrades](rolling-upgrades.md)
- [One key, and tokens signed by it](keys-and-tokens.md)
- [The structure of `pagefill-cluster`](cluster-structure.md)

## The request path

- [One scheduler and one deadline](scheduler.md)
- [The CPU of a read](read-cpu.md)
- [CPU and PUTs of a `replicated` commit](commit-cpu.md)
- [Commit latency of a hot tenant](commit-latency.md)
- [Commit throughput and latency at the `replicated` level](commit-throughput.md)
- [Gating a response by what it read](read-set-gating.md)
- [Answering an open transaction before its predecessor is durable](interactive-transactions.md)
- [Tokenizing a statement once](parse-once.md)
- [Parsing a pipeline once](parsed-pipeline.md)
- [Quotas and usage](quotas-and-usage.md)
- [The listener, shutdown and local processes](front-end.md)
- [A status page that knows when it is stale](status-page.md)
- [Diagnostics: metrics, logs and thresholds](diagnostics.md)

## SQL and clients

- [One client core](client-core.md)
- [Failover in the client core](client-failover.md)
- [Idempotency keys](idempotency-keys.md)
- [A deadline for every write](write-deadlines.md)
- [SQLite's C API on a tenant](c-library.md)
- [Adapters for Knex, MikroORM, SQLAlchemy and Django](orm-adapters.md)
- [Refusing the drivers that lose data](refused-drivers.md)
- [Errors that lied, and clients that lose state](errors-and-clients.md)
- [The SQL sandbox and the Hrana edge](sql-sandbox.md)
- [Differences from a file that are no bugs](counter-differences.md)
- [Reusing a connection after a fault](connection-reuse.md)
- [SQL functions that frameworks expect](sql-functions.md)
- [ALTER COLUMN, Django and the dump](schema-tools.md)
- [A dump that a tenant can load](loadable-dumps.md)

## Checks

- [Model check of the protocol](model-check.md)
- [Deterministic simulation](simulation.md)
- [One history checker, which enforces that a read settles a write](history-checker.md)
- [Checking the promises from outside](promise-check.md)
- [Checking large transactions, provisioning and the command-line clients](feature-check.md)
- [Why the fault harness missed the defects of 5647c01](fault-workloads.md)
- [Continuous integration](continuous-integration.md)
- [Flaky tests](flaky-tests.md)
- [Checks that had been weakened](restored-checks.md)
- [Checks that can fail, and what they find in 0059abb1](stricter-checks.md)
- [Review against SQLite, S3 and Hrana](specification-review.md)
- [Simplifying the source without changing behaviour](style-review.md)
- [Suspected bugs from earlier journal entries](suspects-earlier.md)
- [Suspected bugs in the write-ahead log and in groups](suspects-groups.md)
- [Suspected bugs in pages, operations, peers and the store](suspects-operations.md)
- [Other code with the causes of known bugs](suspects-related-code.md)
- [Suspected SQL faults](suspects-sql.md)

## Earlier designs and figures

- [What trailer indexes and post-copy hydration teach](prior-art.md)
- [Comparison with Litestream's VFS](peer-comparison.md)
- [The baseline](baseline.md)
- [Losing a server of 70 tenants on one machine](benchmark-failover.md)
- [The figures of the hot-key benchmark](hot-key-figures.md)
- [The final figures on one machine](one-machine-figures.md)
- [Figures of builds between `0fdca77` and `a657a6ed`](intermediate-figures.md)
- [Lookup hints](lookup-hints.md)
- [Changes that need no upgrade step, by release](changes-by-release.md)
