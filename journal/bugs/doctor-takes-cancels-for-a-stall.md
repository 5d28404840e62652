# `doctor` took a few cancels for a stall

A developer, a model, ran a tester's load in which a tenth of a pair's calls were cancelled. `doctor` called the pair stalled, though its other calls executed.

A cancel ends a worker's round as an expiry does. So at each look the last call had been rolled back and the round had risen, which is how a dead worker's pair looks.

A new head now counts as progress if the service has executed calls from that source since the last look, and none has expired or stalled in the last minute. It costs nothing.

The case of `TestDoctor` in which each run ends at a cancel failed without the fix.
