# Failovers from servers that stall

## Problem
Among 600 servers that lost 17% of their CPU to hypervisors, standbys took 2,634 tenants from live owners. Each left a cold tenant and a new standby to load. [Shedding such servers' tenants oscillated](slow-servers.md#stolen-time).

## Options
| Question | Rejected | Chosen |
|---|---|---|
| Who measures | The observer. It sees a stall only if a ping meets it, a server has 60 to 110 observers, and a longer margin delays takeovers from all peers | The server, with a timer of 25 ms on the thread that answers pings |
| Which stall | The longest, since one pause of the process would delay a takeover for a minute | The longest that two periods of 5 s have reached in the last minute |
| The timeout | The sum with 45 ms, which every healthy server would pay | Three times that stall, if that is longer, and 1 s at most. Stalls up to 15 ms change nothing |
| A lost rack | One of two other hosts is late by 30 ms. Stalls and new connections do that by chance | All of three hosts, while another rack answers. Those with a reply on record and the least delay are asked |
| Standby roles | Moving them away, which needs a state that can oscillate | A server whose mean delay exceeds twice the partners' median by 2 ms gets no new role. At most half are excluded |

A crash and a lost rack do not wait for the longer timeout. The check of the rack repeats every 30 ms, since it now fails if one host goes down a little later than the others.

## Figures
`stalling_server_keeps_losing_tenants.py` had 7, 13 and 5 failovers on `0059abb1`, and none in one run with the reports, on a busy machine. Its servers share a host, so it does not test the rule for a rack. That rule's share of the 2,634 is unknown, and the factor of three and the limit for roles were chosen without a fleet's distribution of delays.
