# A verdict that was answered with 200 was repeated for ever

An independent tester, a model, answered verdicts with a 200 whose body was faulty. Each came again and again, since the error of reading a body that
nothing needed counted as a failure.

Only the status now counts for verdicts and outcomes.
`TestTheStatusAloneAnswersAVerdict` shows it.
