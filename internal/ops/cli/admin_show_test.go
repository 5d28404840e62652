package cli_test

import (
	"net"
	"testing"
)

// A node that is moved starts afresh, and an admin's next command is often to look at the result.
func TestAReadWaitsForNodesThatAreStarting(t *testing.T) {
	o := soleMember(t)
	node := o.Network().Ledger("port").Nodes[0]
	for _, process := range o.Network().Processes() {
		o.Stop(process.Name)
	}
	standIn, err := new(net.ListenConfig).Listen(t.Context(), "tcp", node.Address)
	o.Must(err)
	show := o.Command(t.Context(), "admin", "show", "port", "--wait", "1m")
	o.Must(show.Start())
	ended := make(chan error, 1)
	go func() {
		ended <- show.Wait()
		_ = standIn.Close()
	}()
	// Far more than a command makes that gives up at once.
	for range 20 {
		if attempt, err := standIn.Accept(); err == nil {
			_ = attempt.Close()
		}
	}
	_ = standIn.Close()
	o.Start(node.Name)
	if err := <-ended; err != nil {
		t.Errorf("admin show gave up within its --wait: %v", err)
	}
}
