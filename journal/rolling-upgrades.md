# Rolling upgrades

## Problem

Six hundred servers cannot all stop for a release. Release 0.1.0 had one ALPN name for its messages, and wrote the newest format at once, so two releases could neither talk nor read each other's objects.

## One number

A version covers both the messages and the stored formats, and a build supports a range. Separate numbers for each format were rejected: an operator would have a matrix to check, and a release changes them together.

## Messages

| Option | Verdict |
|---|---|
| ALPN, which TLS negotiates for free | A message is encoded before its connection exists, and the simulated transports have no TLS |
| The range in the peer's record | A peer may be known only from a route |
| Always the write version | Simple, but a fix to the protocol would wait for the last server |
| **A version in each message's header; a receiver that lacks it replies with its range** | Chosen. One extra round trip for each pair of processes, only while they differ |

The header and the rejections are encoded alike in all versions.

## The write version

It is in `cluster/version`, as JSON so that a server too old for everything else can still say why it stops. Each server's range is in its record, so the listing that every server already makes shows when all support more. The object is read only at start and then; an idle cluster makes no extra request.

The obvious raise, list and then compare-and-swap, has a race. An old server registers after the listing and reads the version before the swap, and both succeed. Having each starting server bump the object would close it, but 600 starts would contend on one key. So a raise is first *proposed*, then checked against a new listing, then committed against the proposal's tag. A starting server registers and then reads: the listing has it, or it sees the proposal and withdraws it, or it sees the raise and exits.

`tests/upgrade.rs` starts an old server at 80 offsets during a raise. With the withdrawal removed, it finds the outcome "old server running, write version 3".

There is no switch to hold the version back after the last server is upgraded. Only newer servers raise it, so the release that first needs one can add it.

## What was tested

Four servers in one process, with virtual time and six tenants under checked writes and reads through random servers, go from versions 2..2 to 2..3 one at a time, with one rollback. No request fails. Messages carry both versions while one old server remains, and only 3 afterwards. The write version rises after the last restart, and an old server is then refused.

The two versions differ only in their number, since there is no version 3 yet. The test covers negotiation and the gate. The first real change must add its own encoder for both versions, behind `Header::version` and `Node::get_write_version`.
