# A second adapter that did not run locked the admin out

An independent tester, a model, added a second adapter with one digit of its key mistyped. Two adapters must agree, and that one could never start, so no admin command worked again,
`node move` and `node remove` included, and the gateway saved nothing. Removing a sound one of three while another was down did the same.

The check of a record took one running adapter to be enough for a correction. Refusing the addition was no way out: an adapter does not listen until a record lists it, so nothing can bear its key out.

An adapter's removal now goes through the others alone, which are the ones to be believed afterwards. That also frees a ledger that has lost one of two for good. The check counts what such
a removal needs, so two of three must be untouched and running. The manual now starts the adapter before it is added, since the gateways wait for it from then on.

It costs no speed. A removal is refused unless the remaining adapters run and one can pay, and it takes a last adapter's word.

`TestASecondAdapterThatNeverStartsCanBeRemoved` and `TestAChangeThatMayLeaveOneOfThreeAdaptersIsRefused` failed without the fix.
