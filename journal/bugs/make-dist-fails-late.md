# `make dist` failed late for a compiler that the manual did not name

An independent tester, a model, had the tools that the page on deployment named. The signer's build for arm64 needs a cross compiler, which only the notes for contributors gave.

The page now names it and the way to build without it, and the script looks for every tool before it builds. No test runs it, since it takes minutes. The same tester saw `tar` warn of a kit's time in the future, which was the writer's rounding.
