# Empty fields swelled a full node's other answers

A model found it by reading, after [answers got their bounds](full-node-fills-its-adapters-memory.md). Only a proof's fields were counted. A status, path, list of values or record could hold two million empty ones in 4 MiB, and each takes 16 to 80 bytes once it is decoded.

The outer fields of every gRPC answer are now counted first, and so are those of a status's parameters and of a record. It was not run on real processes.

`TestNoAnswerOfCountlessEmptyFieldsIsDecoded` shows it.
