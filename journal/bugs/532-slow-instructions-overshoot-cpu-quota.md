# Bug 532: slow instructions overshot the CPU quota

- **Status:** fixed, except between two progress callbacks.
- **Found by:** a model-run check of SQL on missing pages.
- **Case:** `tests/cases/overload/slow_instructions_overshoot_cpu_quota.py`. Its variant `--few-instructions` is an expected failure.
- **Symptom:** with a quota of 0.1 cores, an abandoned query that called `randomblob(7000000)` for each row used 5 s of a core. Every request then got `OVERLOADED` for 47 s.
- **Cause:** a statement was paced at every eighth progress callback, which is 2,000 instructions. A batch of statements with fewer than 250 instructions each was never paced.
- **Fix:** a progress callback, or the start of a statement, also paces its request if 25 ms have passed since the last time. Both use the clock read of the statement timeout.
- **Tests:** `each_slow_step_is_paced_and_every_eighth_fast_step`, `statements_without_steps_are_paced_once_in_each_interval`.
- **Result:** in the case, 0.4 s of CPU and a refusal of 0.2 to 0.7 s, against 1.4 to 1.5 s and 10 to 12 s. After its batch the refusal lasts 0.7 to 1.1 s, against 11 to 12 s.
- **Cost:** one comparison for each callback and statement, and one clock read every 2,000 instructions. Not timed.
- **Limit:** nothing paces the 250 instructions between two callbacks, and a request waits only for the debt from before its latest slice. If those instructions take longer than the quota's burst, the tenant is refused until the quota has covered them.

| Rejected | Why |
|---|---|
| A callback at each instruction | It slows every statement, and one instruction can still take seconds |
| Pacing at each callback | A second clock read and a lock every 250 instructions, for every statement |
| Forgiving the excess | A tenant could exceed its quota without a bound |
