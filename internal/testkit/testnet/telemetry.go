package testnet

import (
	"io"
	"net/http"
	"regexp"
	"strconv"
)

// Telemetry returns a page of a process's telemetry.
func (n *Net) Telemetry(process, path string) []byte {
	res, err := http.Get("http://" + n.Process(process).Telemetry() + path)
	n.Must(err)
	defer res.Body.Close()
	page, err := io.ReadAll(res.Body)
	n.Must(err)
	return page
}

// Metric returns the value of one of a process's metrics, whose name is a regular expression. It waits for the
// metric, since a process that is ready may not report them all yet.
func (n *Net) Metric(process, name string) float64 {
	n.Helper()
	var line [][]byte
	n.Until(process+" reports "+name, func() bool {
		line = regexp.MustCompile(`(?m)^` + name + ` (.+)$`).FindSubmatch(n.Telemetry(process, "/metrics"))
		return line != nil
	})
	value, err := strconv.ParseFloat(string(line[1]), 64)
	n.Must(err)
	return value
}
