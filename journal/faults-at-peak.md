# Faults at the peak

## Signing a backlog in vain

In `lights-out` the last honest operator dies, and 39 are left that sign graphs and withhold the Sweep. The bench then stops
every plan, so it lets them all back after a block. Each time, Quay planned every waiting deposit again: at the peak, up to 14,000
of them, each with a FROST seal. That took the sequencers' CPU, and users' requests waited up to 91 s.

Now one plan goes first after such a standstill, and each that is signed makes room for two.
