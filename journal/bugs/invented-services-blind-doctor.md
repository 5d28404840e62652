# A peer's made-up services hid other peers' rollbacks

An independent tester, a model, sent one delivery of calls to 17,000 names. For ten minutes `doctor` missed the rollbacks on other routes.

All routes shared one table of 16,384 callees.

Each route now has sixteen places of its own. Names that do not exist get no others, and the rest of a route's calls count together as `*`.

`TestNamesThatOnePeerMakesUpHideNoRollbacksOfAnother` failed without the fix.
