# A peer's answers filled a running node's memory

A tester, a model, had one faulty node answer each question about a dismissal with an unsigned settlement of 7 MB, all empty runs of calls. A node of another member grew to 1.2 GiB.

**Cause.** A dismissal is decoded before its signature can be checked, and only the number of an answer's items was bounded. Three bytes of JSON made a structure of 88.

**Fix.** `sighting.Bounded` leaves out what no sound node shows. One item may be as long as a payload, which bounds every settlement in a log, and the others as long as a proof. JSON lists may have one further element for each 32 bytes of their item. Every answer passes through it, and so does the dismissal in a sibling's note. A lent list has the bound of one that is kept.

**Tests.** `TestAnAskerDecodesOnlyWhatASoundNodeCouldShow`, which also has the largest true items, `TestASiblingsNoteCostsLittleMoreThanItsSize` and `TestALentListThatIsTooLongToKeepIsNotDecoded`.
