# A deadline in a hundred years kept a leg prepared

An independent tester, a model, found it. A lying source gave a deal such a deadline, and cancelled one leg. The other stayed prepared, since legs ask each other only after the deadline.

A destination took any deadline.

Under rules 6 it cuts each call's deadline, as the call arrives, to seven days and 15 hours from its own clock. So no contract or worker sees a later one, and a leg that names one fails.
The cost falls on a source whose clock is over 15 hours ahead, and only if its timeout takes the deadline past that bound. See the story "far deadlines" in `broker/golden`.
