// Package lanes shows how a caller that needs order only within a shipment keeps one stalled shipment
// from holding up the others.
package lanes

import "hash/crc32"

// Of is the lane for all calls about a shipment. Every sender must use the same function for as long
// as a shipment has calls open, since calls on different lanes have no order.
func Of(shipment string) uint8 { return uint8(crc32.ChecksumIEEE([]byte(shipment))) }
