package scenario

import (
	"fmt"
	"time"
)

const (
	mostSites          = 16
	longestRoundTripMS = 10_000
)

// Site is a place whose distance from the others is imitated.
type Site struct {
	Name string `toml:"name"`
	// RoundTripMS has the round trip to each site that comes before it.
	RoundTripMS []float64 `toml:"round_trip_ms"`
}

// OneWay is the delay between two sites, by their numbers.
func (s *Scenario) OneWay(a, b int) time.Duration {
	if a == b {
		return 0
	}
	return Seconds(s.Sites[max(a, b)].RoundTripMS[min(a, b)] / 2000)
}

func (c *checker) sites() {
	if len(c.Sites) > mostSites {
		c.fail("sites", "there are over %d", mostSites)
		return
	}
	names := map[string]bool{}
	for i, site := range c.Sites {
		path := fmt.Sprintf("sites[%d].", i)
		if c.unique(path+"name", site.Name, names); site.Name != "" && !groupName.MatchString(site.Name) {
			c.fail(path+"name", "%q must be 1 to 40 of a-z, 0-9, '.', '_' and '-'", site.Name)
		}
		if len(site.RoundTripMS) != i {
			c.fail(path+"round_trip_ms", "needs one for each earlier site, so %d and not %d", i, len(site.RoundTripMS))
		}
		for j, ms := range site.RoundTripMS {
			within(c, fmt.Sprintf("%sround_trip_ms[%d]", path, j), ms, 0, longestRoundTripMS)
		}
	}
}
