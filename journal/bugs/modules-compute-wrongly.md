# Modules computed wrong numbers, and halted ledgers

An independent tester, a model, found two faults of wazero 1.12 in its makers' commits, and showed them on real processes. Four validators agreed on 300 where the code gives 200. With more floats in hand they got
bytes of their own registers, disagreed and halted. Two validators on arm64 got another remainder. A model that then compared the compiler with the interpreter found five more faults.

The instrumenter now writes other instructions in the place of each. [A compiler that errs](../a-compiler-that-errs.md) has the faults, the costs, and why rules 7 keep them.

`TestM2TheCompilersKnownFaultsAreAvoided`, `TestM2TheCompilerComputesCrowdedModulesRightly`, `TestM2TheCompilerComputesRustRightly` and `TestM2AnotherProcessorAgrees` fail without the detours.
`TestR17AModuleKeepsTheCompilersFaultsUntilRules8` and `TestR17Rules7KeepTheirBytes` hold rules 7 still.
