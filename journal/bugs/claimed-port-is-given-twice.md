# Two test networks were given the same port

A full CI run failed two tests of `harness/sites`, whose nodes had the same address.

A new local network claims each port by leaving a closed connection to linger on it, and only the end that closes first lingers. A test's process also
starts children, and each holds a copy of every socket until it has begun its program. `Close` then sent nothing, the other end closed first, and
the port was free again. Beside eight goroutines that start processes, a fifth of the claims were void.

The claim now shuts its end down, which acts on the socket whoever shares it. `TestAClaimHoldsWhileTheProcessStartsOthers` failed in eight runs of eight without that.
