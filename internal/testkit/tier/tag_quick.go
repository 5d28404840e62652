//go:build !long && !all

package tier

const runsQuick, runsLong = true, false
