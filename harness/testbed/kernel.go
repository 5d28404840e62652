package testbed

import (
	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// Kernel is what the whole machine has done since it booted. A figure that the system does not give stays zero.
type Kernel struct {
	// These are seconds, summed over the cores. Interrupts are mostly the network's. A core is Stolen while the
	// machine's host runs something else, and in DiskWait while it idles beside a thread that waits for a disk.
	User, System, Interrupts, Stolen, DiskWait, Idle float64
	// CoreStall and DiskStall are the seconds in which some thread waited for a core, and for a disk.
	CoreStall, DiskStall float64
	// DiskBusy is the seconds in which the busiest disk had a request in hand.
	DiskBusy float64
	// SentBytes is the busiest link's but for loopback, since a tunnel's bytes are also its carrier's.
	// Segments and Resent are TCP's.
	SentBytes, Segments, Resent float64
}

// Busy is the seconds for which the cores ran some program.
func (k Kernel) Busy() float64 { return k.User + k.System + k.Interrupts }

// Total is all the cores' seconds.
func (k Kernel) Total() float64 { return k.Busy() + k.Stolen + k.DiskWait + k.Idle }

func readKernel() (k Kernel, cores int) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return k, 0
	}
	stat, _ := proc.Stat()
	cpu := stat.CPUTotal
	k = Kernel{
		User: cpu.User + cpu.Nice, System: cpu.System, Interrupts: cpu.IRQ + cpu.SoftIRQ, Stolen: cpu.Steal,
		DiskWait: cpu.Iowait, Idle: cpu.Idle, CoreStall: stalled(proc, "cpu"), DiskStall: stalled(proc, "io"),
	}
	if devices, err := blockdevice.NewDefaultFS(); err == nil {
		disks, _ := devices.ProcDiskstats()
		for _, disk := range disks {
			k.DiskBusy = max(k.DiskBusy, float64(disk.IOsTotalTicks)/1e3)
		}
	}
	links, _ := proc.NetDev()
	delete(links, "lo")
	for _, link := range links {
		k.SentBytes = max(k.SentBytes, float64(link.TxBytes))
	}
	if self, err := proc.Self(); err == nil {
		if counts, _ := self.Snmp(); counts.OutSegs != nil && counts.RetransSegs != nil {
			k.Segments, k.Resent = *counts.OutSegs, *counts.RetransSegs
		}
	}
	return k, len(stat.CPU)
}

func stalled(proc procfs.FS, resource string) float64 {
	pressure, _ := proc.PSIStatsForResource(resource)
	if pressure.Some == nil {
		return 0
	}
	return float64(pressure.Some.Total) / 1e6
}
