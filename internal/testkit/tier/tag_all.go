//go:build all

package tier

const runsQuick, runsLong = true, true
