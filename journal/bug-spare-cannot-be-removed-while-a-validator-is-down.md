# A spare could not be removed while a validator was down

The project's journal listed it. A node counts as a spare only if other nodes prove every validator key, since it may deny its own. One that is down proves nothing.

But a proof of possession names its holder and no time. So each admin command that checks proofs now notes them, in `seats/` beside the admin's key, and a silent node keeps the seat that it once proved.
So does one whose key file is on the admin's machine. Adding a spare and rotating both check proofs, so a ledger that has a spare has the notes. `--replace` uses them too.

Taking the spare's word when as many nodes are silent as keys are unclaimed was simpler. But a validator that hides its key could then be removed with its seat, while a spare is down.
Having the other nodes pass on the proofs that they have heard would need no file, but they forget those when they restart, as every change of nodes makes them.

On an admin's machine that has neither notes nor keys, the validator must still answer. `TestASpareIsRemovedWhileAValidatorIsDown` fails without the change.
