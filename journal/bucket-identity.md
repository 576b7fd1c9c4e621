# Proving that peers serve the same bucket

## Problem

An operator copies a bucket, starts a server on the copy with the same key file, and sends it `DELETE FROM t`. The original loses its rows and the copy keeps them. The copy holds the original's `nodes/` records and logs, which name live owners by address, and the cluster key was the only thing that a peer had to prove. Two related faults: a second server with a live `--node-id` was accepted, and each then deleted the other's record every 5 s; and nothing kept a server of the previous release out of a cluster whose formats it cannot read.

Our checks missed all three because every test, and the simulation, had exactly one bucket and one release, and gave each server its own id.

## Options

| Option | Verdict |
|---|---|
| A cluster id in the bucket, sent in the handshake | A copy has the same id |
| The bucket's name and endpoint in the handshake | One bucket has many endpoints (a proxy, one for each zone), and a copy can have the same name on another store |
| A secret held only in memory, given to a joining server that proves access | Servers that start at once make several secrets, which must be merged |
| A challenge for each connection: write this nonce, and I read it | Two store round trips on every connection, and no connection while the store is down |
| **The receiver finds the sender's incarnation in its own bucket** | Chosen |

An incarnation is random and is written to one bucket, at start. The copy has the original's incarnations, but the original cannot have the copy's. Every message names its sender, and the answer is remembered, so the cost is one request for each pair of processes at most, and none if the periodic listing came first. A check on the receiver is enough: a server learns of peers only from its own bucket, and every one of the original refuses it. Continuous replication in one direction changes nothing. Two live clusters that copy `nodes/` to each other would defeat it.

Three details were not in the first sketch:

- **A ping from an unknown sender is answered at once**, and the check runs beside it. Waiting 30 to 80 ms for the store would exceed the takeover timeout, so each new server would have deposed healthy owners.
- **The refusal must also reach pings.** Otherwise the copy's standby sees the original's owner answer, declines to take over, and redirects the router to a server that refuses it, for ever.
- **Nothing is permanent.** A server whose record expired during a partition is also refused. It registers again, and the next listing clears the refusal. The records of foreign servers are deleted from the copy only after 30 s of refusals.

The first version verified by listing all of `nodes/` (`48c17d1`). By arithmetic, a returning rack of 30 would then cost up to 2,200 full listings a second, of about 150 kB each, for 5 s. The key now begins with the incarnation, so one small listing does (`75811bd`). This was not measured on a fleet.

## A duplicate node id

A starting server registers, lists, and calls every other incarnation of its id. An answer from the same bucket stops the start; a refusal as foreign, another process at that address, or 1 s of silence does not. Registering first means that of two simultaneous starts at least one sees the other. Requests from peers wait until the check has passed, so a duplicate never takes a tenant.

A frozen server looks dead, and is replaced. When it resumes it finds its record gone, runs the same check, hands its tenants over and exits. Two servers with one id that both reach the bucket and not each other still replace each other's record; that costs placement and no correctness, since ownership is by incarnation.

## A running server of version 1

It cannot be called, since the framing changed. Its record proves nothing: it may have crashed, or the record may be a copy, and rehearsing an upgrade on a copy must work. A TCP connection to its address proves neither bucket nor release. Deleting its record and waiting for it to return takes 7 s, disturbs the old cluster, and lets a second new server in meanwhile.

But such a server lists `revocations/INCARNATION/` every 0.8 s and deletes whatever it finds. So the new server puts an object there and looks 4 s later. That tests exactly "running, on this bucket".

With the binary of `5647c01`: beside two old servers under load, the new one exited after 4.8 s and named both, and the old cluster answered all 246 requests. After they were killed it started in 5.1 s with every row. An old server that is started afterwards cannot be stopped from here. Its write failed on the manifest's version, and the new server logged an error that names it.

## Tests

`crates/pagefill/tests/cli/membership.rs` runs each case on real processes. With the sender's check removed, the copy's two inserts appeared in the original (3 rows, expected 1). With the other two checks removed, both starts succeeded.

## Left as it is

Revocation notices for a process that has ended are never deleted. Deleting one is safe only if that process can never renew its lease, and nothing proves that of a frozen one. A marker whose absence forces it to exit would let one cut-off server, which expires the records of all others, stop healthy ones. The notices are empty, and fewer than three for each seal, which is kept too.
