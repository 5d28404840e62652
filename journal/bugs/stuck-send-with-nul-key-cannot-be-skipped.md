# A stuck `Send` whose key had a NUL could not be skipped

An independent tester, a model, hung a `Send` on such a key. The shell cut the key in the command that `doctor` printed, the command reported success, and the
ledger stayed stopped.

No argument can hold a NUL. Refusing such keys would change blocks' results, and strand those that are saved. So `admin skip --hex` takes the key in hexadecimal,
and `doctor` prints that form when it must. `TestTheAdminSkipsASendWhoseKeyHasANUL` fails without it.
