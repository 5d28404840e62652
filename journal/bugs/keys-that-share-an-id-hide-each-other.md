# Keys that shared a CKA_ID hid each other

An independent tester, a model, found it with `pkcs11-tool`, which leaves `CKA_ID` empty by default. The signer paired halves by that alone, and passed over any ID with two private objects. An admin was locked out. Reading it showed worse: with two public objects and one private, destroying the wrong key would have destroyed that private one.

Labels cannot tell them apart, since signers write their holds there. So where an ID is shared or empty, each private object signs a fixed text, and is paired with the key that verifies it. That costs a signature for each such key when one of them is first asked for. A second reader found that the first fix probed every group for each unknown key, and that one foreign key could then spoil all answers. If one cannot sign, a key of its ID that is not found gets that error, and is not called absent. `TestKeysThatShareAnIDAreToldApart` shows both cases.
