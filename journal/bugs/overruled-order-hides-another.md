# An overruled order hid another from a node

A developer, a model, found it by reading, and a unit test confirmed it. It was not shown on running programs. A member showed two orders, of which the node's operator had overruled the first, and the node heeded neither.

`heed` took the first order that counted, and only then asked whether it was overruled.

`unseatedIn` now passes over overruled orders. Their signatures still count, so whatever dismissed a node before still does. Each order takes its own `ferry proceed`.

`TestAnOverruledOrderHidesNoOther` fails without the fix.
