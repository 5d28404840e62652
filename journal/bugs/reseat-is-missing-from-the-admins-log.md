# A reseat was missing from the admins' log

An independent tester, a model, reseated a ledger. Nothing on it said who had ordered that.

The engine checks the order itself, and the broker only rotated.

Rules 6 log it as a rotation, with its signers, so it also lapses a record that waits. Two machines now make the same block only from an order with the same signatures.

The story "reseat" in `broker/golden` fails without the fix.
