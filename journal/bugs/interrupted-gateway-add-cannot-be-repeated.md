# An interrupted `gateway add` could not be repeated

An independent tester, a model, interrupted it once its record was final. The second run looked for the gateway before it had that record, and listed it twice. No later run wrote the certificate.

It now catches up first, replaces its own earlier entry, and writes the certificate whenever the key is here. It costs nothing. See `TestAddingAGatewayCanBeRepeated`.
