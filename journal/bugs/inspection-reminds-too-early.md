# The inspection example reminded too early

A tester, a model, had one container inspected twice within the hour. The first inspection's timer logged the second as overdue.

The timer's payload was the container, and the handler asked only whether that container was in some inspection. It now carries the call's
name, which leaves the state when that call ends. `TestASecondInspectionIsNotOverdueByTheFirstOnesTimer` showed the bug.
