# Not trusting what a store's reply seems to say

## Problem

The client was tested against one store, which behaves as S3's documentation says. Behind a proxy or on another S3 server it lost data or would not start. **Our checks missed all of this for one reason:** the stand-in could fail, stall and corrupt, but could not be wrong. It now can, and each fix below has a test that uses such a fault or a mock.

## Absence

`object_store` turns every 404 into `NotFound`. A proxy without a backend sends a bare one, which released a fork's layers. Absence now needs the code `NoSuchKey`, and any other 404 is retried.

Looking for the rest of the kind, I read how `object_store` parses replies, and added a check for each of these:

| Reply | Was taken for |
|---|---|
| 200 with an HTML page, to a listing | An empty listing: every field of the document is optional. Leases and collection both rely on empty listings |
| The same, to a deletion or a plain PUT | Success |
| A truncated listing without a continuation token | The whole listing |

Its API hides bodies, so the checks are in a thin HTTP layer below it. A typed status would be better than parsing the error's text, but `RetryError` is private.

## Conditional writes

The old check sent one write at a time, and passed a store that checks and writes in two steps. It now races 16 writers for each header. Two keys would halve the chance of missing a narrow race, and the first version had them. With 600 servers starting at once that was 24,000 connections to one prefix, so it has one. A race much narrower than the spread of the writers' arrivals can still pass. No check can exclude that: a client cannot choose when the store runs its requests, and a store whose race it has not hit gives exactly the responses of an atomic one.

The racing writes are not hedged. At first they were, and a test found a probe that a slow copy had recreated after its deletion.

No winner is not a failure, since the winner's reply may be lost. The check then requires an ordinary conditional write to get through.

## The clock

`Date` has a resolution of one second, so each reply bounds the true time to a second plus its round trip.

| Option | Why not |
|---|---|
| Use `Date` as the time | Loses the milliseconds of a correct clock |
| The wall clock plus an averaged offset | A jump of the wall clock is wrong until the next reply, and an average follows it slowly |
| The monotonic clock, clamped to each reply's bounds | Chosen. A correct clock is never moved. In the test, one that is a day off is within 1,050 ms after one reply and 100 ms after 40 |

Only replies with an ETag or a valid listing count, since a proxy has its own clock. Request signing still uses the wall clock, inside `object_store`.

## Listings

A page starts after the previous page's last key, not at a continuation token. So a page can be retried alone, in-process stores work unchanged, and the caller may delete as it goes. It needs ascending keys, which every page checks.

## Credentials

Within five minutes of expiry, `object_store` refreshes inside a request, under a lock that all requests need, and returns the refresh's error. Against a mock on loopback that throttles, the second request failed with a valid credential in hand. A wrapper now answers from its own copy and refreshes about every 10 s. Its provider hides the expiry, so a credential that really has expired is sent and refused by the store.

## Idle connections

S3 closes an idle connection after about 5 s, and three were used every 16 s. Keeping 8 warm takes 2 requests a second, which is all of an idle server's allowance.

| Option | Why not |
|---|---|
| Open connections when a peer is suspected | The first request arrives within milliseconds of the suspicion |
| Always every 4 s | Pays on stores that do not need it |
| Adapt by watching the main pool | Other traffic reorders the pool, so a busy server cannot tell |
| Leave one separate connection idle for 30 s, and compare its local address | Chosen: 2 requests a second where needed, else 0.3 |

An idle server against `--idle-timeout-ms 5000`, sampled for 60 s, held 14 or 15 sockets in all and sent 2.1 HEADs a second; `5647c01` held 7 to 10, mostly 7. Without the timeout it sent 0.27 a second. For the first 30 s after a start, connections to such a store can be cold. The gain in a failover was not measured.

The separate pool for urgent requests went too. An HTTP/1.1 pool has no limit, so no miss ever waited for a connection, and with one pool a miss can use those that the fill leaves when it yields.
