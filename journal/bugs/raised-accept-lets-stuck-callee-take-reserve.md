# After a raise of the terms, one stuck callee took the reserve

An independent tester, a model, raised what a destination accepts and left the source's terms alone. A stuck callee then held all 640 places, and a healthy call was refused.

A peer that acked nothing for 30 s counted as cut off, and got its whole window. A crowded destination acks at once to show that it is not, but it judged that by its own, higher terms.

Under rules 4 silence opens nothing. Acking sooner would have mended this case alone: a stuck callee whose calls piled up during a real outage would still have had the reserve afterwards.

So in an outage a route takes 13/16 of its window from apps, [and not all](calls-that-call-back-deadlock-after-outage.md). `TestR8APeerThatAcksNothingLeavesTheReserveAsItIs` fails without the fix.
