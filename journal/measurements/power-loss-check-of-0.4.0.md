# The promises of 0.4.0 under power loss

## Question

One machine cannot drop the unsynced writes of real processes. Do the promises hold when nodes, and whole sites, lose power under the independent check's load, now that spare copies, parity, branches and shelves write too?
