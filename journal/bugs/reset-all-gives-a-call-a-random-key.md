# An app's `RESET ALL` gave its call a random key

A reviewer, a model, suspected that it undid the connector's session. Those settings are put back after each step. But it also cleared the event from which default keys are drawn, so a call that `commit` entered afterwards was paid twice after a restore.

Such a row now fails its transaction, and the pair shows a problem that names the cause. Only a table would keep the event through a reset, and that would cost every event a write.
So an app that resets all and then enters a call with no key must be changed.

`TestCodeThatResetsTheSessionMakesNoCallUnderARandomKey` shows it.
