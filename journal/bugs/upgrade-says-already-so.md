# `admin upgrade` said "already so" of an upgrade that was only planned

An independent tester, a model, planned an upgrade for a far height, and then asked for it with no `--at`. The command succeeded, and the old rules stayed in force.

It took a missing height to match any plan, so that a run which was cut short could be repeated. That was needless: the command first waits for a block, in which a plan for the next takes effect.

It now fails, names the planned block, and advises `--cancel`. It does not move the plan, which the admin may have agreed with others.
`TestCallingOffAnUpgradeCanBeRepeatedButNotOnceItIsInForce` shows it.
