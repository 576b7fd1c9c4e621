# A status page that knows when it is stale

"Live" was set by the last poll that *ended*. A server that hangs ends none, so the page stayed live
until its 60 s timeout. The interval was four times the last response time, so one poll of 15 s bought
another 60 s of the same. The browser test killed the server, which fails a poll at once, and so saw
neither.

A shorter timeout was rejected: a large cluster's list can rightly take seconds, and would then never
load. Liveness now comes from a timer and the age of the last good answer, on the wall clock, which also
runs while a laptop sleeps. The page is stale when an answer is 3 s overdue. The interval follows the
faster of the last two polls, up to 10 s.

The test stops the server with SIGSTOP under a fake browser clock, so it asserts on the page's time and
not the machine's.

The list of tenants has only the names of closed ones, because describing one reads the bucket. Doing
that on the server would cost 40,000 opens for each poll. The page asks for the at most 100 rows that it
shows, three at a time, and keeps the answers for five minutes.
