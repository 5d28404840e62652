# Handlers' calls became strays

An independent tester, a model, connected a service whose contract makes calls of its own. Each became a stray, though no row can have such a key, and
`doctor` failed.

The connector now passes over those outcomes.
`TestACallThatAHandlerMakesIsNoStray` shows it.
