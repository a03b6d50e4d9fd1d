# The promise check at nominal load, after release 0.3.0

## Question

Do all promises and time limits hold with 100 validators and 300 apps of 512 KiB, when each validator has the two cores that the operations guide asks for?
The [only earlier run](promise-check-nominal-load.md) failed, gave each validator four cores, and was not repeated after its fixes.
One machine of 32 cores holds 100 validators or the nominal load, but not both, and has only one clock.

A small cluster comes first, with 10 validators that each get the nominal bytes and requests. It tests the runner for several hosts, and the disks' real proportions.
