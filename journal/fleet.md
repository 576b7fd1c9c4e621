# 600 servers under the main benchmark

## The questions for more machines
On one machine, a campaign of 60 servers passes, with zones. Loopback has no round trip, tmpfs has no write-back, and one machine holds about 1,000 tenants of 200 MB.

1. **A rehearsal at an eighth of the size.** How much time, disk and CPU does a tenant's setup take on hosts with real disks and a network, and which rate uses half of their CPU? Those figures size the large run.
2. **The large run.** Does this design recover from six rack losses and a zone's with 600 servers and 40,000 tenants of 200 MB and more, where an earlier one collapsed at the fourth? Their working sets alone are about 1 TB.

The first rehearsal overloaded its hosts before any fault, so it left a third: **do hosts of four cores with three servers each, at 0.4 requests a second for a tenant, stay under half of their CPU and within their disks?**

They do, at 23%. The large run then had 200 such hosts.
