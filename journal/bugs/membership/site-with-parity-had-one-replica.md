# A site with parity had one catalog replica

A model found it, by reading the code, and showed it on real processes.

**Symptom.** One node of each site of three had `holds_catalog = false`. After one disk was lost at each site, 7 of 64 depots were gone, and every status was clean.

**Cause.** The number of replicas followed the nodes that hold the catalog, but parity, and with it the fault model, followed all nodes.

**Fix.** A site of three active nodes or more fills up to three candidates with its earliest other nodes. Existing sites move there by themselves after the upgrade.
A refusal was rejected: it would leave those sites as they are, and block `node remove --dead`.

**Cost.** Such a site stores its catalog three times. With one SSD, its saves wait for a slower disk.

**Test.** `site_of_three_nodes_has_three_replicas_even_if_fewer_hold_the_catalog`.
