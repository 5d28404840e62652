# A service whose calls filled its share could not vote, cancel or withdraw

An independent tester, a model, saw 44 cancels and withdrawals refused with `GATEWAY_FULL` in a storm on small windows. An overload spared them, but the service's share of the gateway counted
them with its new calls. So the operations that end work were refused just when work had piled up.

They are now counted apart, against the same limits. They still wait in their service's line, since a cancel must not pass its call.

**Cost:** a gateway may hold twice as much. `TestAServiceWhoseCallsFillItsShareCanStillFinishItsWork` fails without the change.
