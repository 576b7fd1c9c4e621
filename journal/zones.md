# Zones

## Problem
Groups spanned three racks. By calculation, the loss of a third of the racks then took two members from 24% of the groups, and all three from 3%.

## Where the zone is stored
| Option | Verdict |
|---|---|
| A field of `NodeIdentity` | It is in every seal and manifest, so it needs new stored formats |
| A field of the member record | Placement would need the member list to judge a group, and two zones' `rack-1` would be one rack |
| **`ZONE/RACK` in the existing field** | Chosen. Rack names could never contain a slash |

While `--zone` is added to one server after another, `r1` and `a/r1` are the same rack, so a server without a zone counts as in any. `0fdca77` would take them for two racks and call such a group replicated. A server with `--zone` therefore refuses to start beside it.

## A lost zone looks attractive
A new group prefers a zone that it lacks, which after a zone's loss is the lost one. A server pings only its 60 to 110 partners, so most of that zone's 200 servers would still look alive. Partners now stand for their zone: one suspicion pings the partners in that zone, and a zone in which none answers comes last.

Groups return to a zone through the existing search for a better group, within the [repair budget](repair-budget.md). That search keeps the standby if it can, so it mostly replaces witnesses and loads nothing.

## Evidence
In virtual time, 24 replicated tenants on nine servers all take a write within 200 ms of a zone's loss. With real load, the survivors [lack CPU](cpu-pressure.md).
