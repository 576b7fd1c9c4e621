# Parsing a pipeline once

**Problem.** The HTTP layer parsed a request and cloned it, the router encoded it as JSON and classified it, and the owner parsed and
classified it again, also when it was the same process. A WebSocket appended `get_autocommit` to each pipeline, and made a second
call after a cursor, to learn what the baton already stated.

**Decision.** `ParsedPipeline` holds the decoded baton and one shared workload. A message serializes it to the same JSON bytes as
before, once, and only when it leaves the process. The receiver still parses only after admission, so a refused request costs it
nothing. A stream with stored SQL needs a second workload, because the texts are on the owner.

The transaction state is a typed field of the baton. A field in the owner's reply was rejected: an owner of `0fdca77` cannot send
it, and an HTTP server also needs the state of a baton that a client brings.

**Measured.** Server CPU time for each read, with one server, one sequential client and release builds on a quiet machine. Three
alternating runs of `68ddc44` and `71d6e94`:

| Request | Before | After |
|---|---|---|
| One small statement | 365, 366, 404 µs | 359, 360, 393 µs |
| A batch of 2,000 statements | 11.9, 13.5, 14.5 ms | 10.6, 10.8, 11.7 ms |
| One argument of 1 MiB | 4.1, 5.0, 6.5 ms | 4.5, 4.7, 5.2 ms |

A large batch gains about 20%. The other two are within the noise: I expected more for the large argument. So repeated parsing was
not what makes a small request cost 360 µs.
