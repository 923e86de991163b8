# The main job on separate machines, after 0.4.0

## Questions

One machine cannot show stolen cores, a LAN of several milliseconds, or a site in which most nodes hold no catalog.

1. With 3 × 3 nodes at a quarter of the load: in which phase do the slowest commands of 0.4.0 wait beside a killed, a paused and a slow node?
2. At full size, alternately on the same machines: does passing over a slow node lower the p99 of `save` and `sync`, or do the moves feed an overload?
3. Do 300 mounts of five million files finish beside that load, and what do they take from the saves?
