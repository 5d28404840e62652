# The Python caller cleared a row by another's call

An independent tester, a model, made a call under a shipment's key before its row was sent. The row became `cleared`, since outcomes were matched by
key alone.

An outcome now waits for its row's own answer, and applies only to a row that is saved.
`TestARowIsNotClearedByAnotherCallThatHasItsKey` shows it.
