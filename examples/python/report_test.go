//go:build unix

package python_test

import (
	"errors"
	"os/exec"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/openbug"
)

// restart runs the worker's tasks on a stored cursor and no new verdict, until they would wait.
// It prints their requests.
const restart = `
from unittest.mock import MagicMock
import worker

gateway, db = MagicMock(), MagicMock()
gateway.follow.return_value = [{"cursor": {"height": "7"}}]
db.execute.return_value = [({"height": "7"},)]
worker.entered.wait = worker.entered.is_set
worker.commit(gateway, db)
worker.report(gateway, db)
print(gateway.ask.call_args_list)
`

func TestARestartedWorkerReportsWhatItHasApplied(t *testing.T) {
	if exec.Command(python, "-c", "import psycopg").Run() != nil {
		t.Skip("install Debian's python3-psycopg")
	}
	asked, err := exec.Command(python, "-B", "-c", restart).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, asked)
	}
	var wrong error
	if !strings.Contains(string(asked), "Applied") {
		wrong = errors.New("it reports nothing until its next verdict")
	}
	openbug.Shows(t, "The Python example's worker can be called stuck after a restart", wrong)
}
