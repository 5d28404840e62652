package comet_test

import (
	"os"
	"path/filepath"
	"testing"
)

// Two of the three validators that run have a file that they cannot read, and go on signing.
func TestAValidatorThatSignsCountsForAGatewayWhateverItsKeyFiles(t *testing.T) {
	c := newCluster(t, 4, nil)
	saved := c.save(0)
	c.check(os.WriteFile(filepath.Join(c.layout.SigningKeys(c.ledger, 0), "next.key"), nil, 0o600))
	c.check(os.RemoveAll(c.layout.SigningKeys(c.ledger, 1)))
	c.stop(3)
	gateway := c.gateway(c.all()...)
	c.until("a gateway may start", func() bool {
		last, err := gateway.Last(c.ctx)
		return err == nil && last >= saved
	})
}
