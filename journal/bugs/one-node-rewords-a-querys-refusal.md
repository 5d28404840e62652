# One node reworded a contract's refusal of a query

An independent tester, a model, had one validator refuse a query in other words than its contract. Refusals were counted by their code, and the app got the text of the last.

A contract's error is now an answer like any other, on which enough seats must agree word for word. Nodes whose errors differ are asked again.

`TestS2OneNodeDoesNotWordAContractsRefusal` shows it.
