# A retried `member approve` trusted retired validators

An independent tester, a model, let the first approval fail and the newcomer rotate. The second checked the new fingerprint, and registered the validators that the first had left in the network file.

It now registers the root of the entry whose fingerprint it has checked, and notes that set in the file. It costs nothing. See `TestAnApprovalRegistersTheValidatorsOfItsFingerprint`.
