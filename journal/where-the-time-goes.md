# Where the time goes

Status: current.

## The question that needs real machines
On one machine, the 512 stand-ins of the main job share 32 cores and a loopback, so a wait for a core can't be told from a wait for the network or for another host.
With a machine for each of its 32 hosts, which phase is furthest from its limit, and at what size of a step does that change?
