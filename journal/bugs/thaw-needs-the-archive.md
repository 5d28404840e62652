# `thaw` failed once the archive could not give the block of the freeze

An independent tester, a model, found it with an outage and with a lost object. `thaw` built a whole file of evidence, to learn only how far the peer's clock had been ahead.

It now reads just that block's time. If the archive cannot give it, the allowance is the least that pardons the evidence. That may let another old seal freeze the peer once more, and that freeze is recent enough to read.
See `TestAThawDoesNotNeedTheArchive`.

Rules 6 end that second freeze. The block that freezes a peer stores its clock's lead, in a few bytes, and a thaw allows for at least that. See `TestR15AThawAllowsForTheEvidencesClockThoughItsAdminCouldNot`.
