# A function's settings and role outlasted it

An independent tester, a model, put `SET search_path` in a `commit`. Later payments were credited in another schema's books, with no sign. A `SET
LOCAL ROLE` in `reserve` stalled every call. The connector set its sessions up once, and called the functions by their bare names.

One function now runs all of the app's code. It names the schema, and puts the role and every setting back in the same transaction. That costs some CPU for each step, which [restores](../restored-databases.md) measures.
`TestNoSettingOrRoleOutlastsTheFunctionThatTookIt` shows it.
