# A node's own spans passed for an empty archive's answer

A tester, a model, once saw a cold start beside an empty bucket go on with no `ferry proceed --without port.archive`. It repeats every time if the archive has spans and no copies.

An archive with spans alone counted as having answered, since a ledger under early rules wrote nothing else. But nodes put their own spans into an empty archive while they wait. With off-site blocks, spans no longer count.
A node that has a block to sign still makes such an archive answer, by copying that block. No call rests on that, since the lost gate keeps it from signing or denying, and only the admins can give it a new place.

`TestAColdStartTakesNoArchiveWithOnlySpansForTheOneThatHadItsCopies` shows it.
