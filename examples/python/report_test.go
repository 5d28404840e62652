//go:build unix

package python_test

import (
	"os/exec"
	"strings"
	"testing"

	"tidewater.example/ferry/internal/testkit/need"
)

// restart runs the worker's tasks on a stored cursor and no new verdict, until they would wait.
// It prints their requests.
const restart = `
from unittest.mock import MagicMock
import worker

gateway, db = MagicMock(), MagicMock()
gateway.follow.return_value = [{"cursor": {"height": "7"}}]
db.execute.return_value = [({"height": "7"},)]
worker.entered.wait, worker.time.sleep = worker.entered.is_set, MagicMock()
worker.commit(gateway, db)
db.execute.side_effect = [[({"height": "7", "position": 1},)], [({"height": "8"},)]]
worker.report(gateway, db)
print(gateway.ask.call_args_list)
`

func TestARestartedWorkerReportsWhatItHasApplied(t *testing.T) {
	need.Tool(t, exec.Command(python, "-c", "import psycopg").Run() == nil, "install Debian's python3-psycopg")
	asked, err := exec.Command(python, "-B", "-c", restart).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, asked)
	}
	if !strings.Contains(string(asked), "'height': '7'") {
		t.Error("it reports nothing until its next verdict")
	} else if !strings.Contains(string(asked), "'height': '8'") {
		t.Error("its last report is from inside a block, and so covers none of that block's verdicts")
	}
}
