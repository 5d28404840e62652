# A sound copy hid another copy's trouble

An independent tester, a model, ran two webhook copies, of which one failed. `doctor` mostly found nothing. A service has one report, and the sound
copy repeated its empty one each minute.

A webhook's copy now says that all is well only when it starts or recovers, and repeats a trouble every 5 s. So a trouble can be hidden for that long.
That of a copy which has ended stands until the next report.
`TestASoundCopyDoesNotRepeatItselfOverAnothersTroubles` shows it.
