//go:build long && !all

package tier

const runsQuick, runsLong = false, true
