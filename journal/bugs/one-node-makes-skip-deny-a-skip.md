# One node made `admin skip` deny a skip

An independent tester, a model, had one validator blank its notices' sentences, which no hash covers. The command went by that sentence, and said that the handler's result stood.

It now reads the skip from the admins' log, which is state, and reads up to a height that the nodes agree on. It reads the whole log once, when it meets a block with a skip.

`TestS2ASkipIsReadFromTheLogAndNotFromANoticesSentence` shows it.
