# Where a node writes when its keys are read-only

A node wrote its watermark, last vote, network name and decryption keys in its key directory, so keys could not be a
read-only mount. Those files cannot go in the data directory: their job is to notice that it was lost or restored.

| Option | Why not |
|---|---|
| A new default directory | Every existing watermark must move, and moving a key directory to another machine no longer brings the watermark along. |
| A `--state` flag | A start without the flag, such as `ferry up` by hand on a machine that systemd usually runs, finds keys with no watermark and an empty default data directory. It would sign block 1 again. |
| Copy old files to the new place at the first start | A read-only original cannot be deleted. It would pass for the latest if the new place were ever lost, and an old last vote is worse than none. |
| **A link or mount named `state` in the key directory** | Chosen. |

The pointer travels with the keys, so no command line can miss it, and a link that leads nowhere is a refusal and not a
fresh start. Without the link nothing changes. The cost is one `mv` for a node that has run before, which its refusal prints.

Trying the package found that its script stopped wherever `GOFLAGS` turns off version stamping; it now asks for the stamp.
`deploy/check-package` installs it on overlays and runs the units' commands as their user, with the keys on a read-only
mount. The units' sandbox settings have only been through `systemd-analyze verify`.
