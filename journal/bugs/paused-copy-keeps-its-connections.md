# A paused copy kept its connections

An independent tester, a model, paused a copy whose login takes another role. No session of it was ended, since their user was compared with that
role.

Sessions are now ended with the login's rights, whoever has them.
`TestAPausedCopyLosesItsSessionsThoughItsLoginTakesAnotherRole` shows it.
