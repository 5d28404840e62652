// Package firewalls tests members behind firewalls. Each has a network namespace of its own, whose kernel refuses what
// the test forbids, and tinyproxy is its way out. So the tests need root.
package firewalls
