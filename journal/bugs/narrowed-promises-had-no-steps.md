# Narrowed promises had no steps, and pages disagreed

Models that wrote none of the code compared 0.7.0 with the release before, and its pages with each other.

One promise is restored. The Go client's longest wait at a hung gateway had risen from 4 s to 4.8 s, only because its first wait was changed. `TestNoNumberOfMovesKeepsAnAppAtAHungGatewayForOverFourSecondsA16` holds it to 4 s.
Each of the others keeps data safe or calls in time, so the changelog now gives its reason and its step.

The pages and comments that disagreed now say what the code does: on outcomes' order, renewed logins, early answers, who can read a document, proxies that end TLS, a restore's stop, and the default rules.
The protocol's fault model points to the known issues that are exceptions to it.
