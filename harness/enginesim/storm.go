package main

import (
	"slices"
	"time"
)

// A fault runs to its end, and then leaves the machines that it took running.
type fault string

const (
	kill      fault = "a kill"
	restart   fault = "a restart"
	powerCut  fault = "a power cut"
	blackout  fault = "a power cut to several"
	lostDisk  fault = "an old or empty disk"
	pause     fault = "a pause"
	partition fault = "a partition"
	reset     fault = "a broken connection"
	slowDisk  fault = "a slow disk"
	badDisk   fault = "a failing disk"
	clockStep fault = "a wrong clock"
	rotation  fault = "a rotation"
)

var faults = []fault{
	kill, restart, powerCut, blackout, lostDisk, pause, partition, reset, slowDisk, badDisk, clockStep, rotation,
}

func (w *world) storm() {
	for end := w.now() + w.shape.storm; w.now() < end; time.Sleep(between(0, 2*w.shape.faultEvery)) {
		if v := oneOf(w.validators...); v.backup == nil || chance(0.3) {
			v.backup = v.disk.image()
		}
		kind := oneOf(w.shape.faults...)
		if kind == rotation {
			go w.rotate()
		} else {
			w.faulting.Go(func() { w.strike(kind) })
		}
	}
}

func (w *world) strike(kind fault) {
	v := oneOf(w.validators...)
	m := v.machine
	if kind != lostDisk && kind != blackout && chance(0.2) {
		m = oneOf(w.others...)
	}
	if m.busy {
		return
	}
	m.busy = true
	defer func() { m.busy = false }()
	at := oneOf(anyTime, syncing, syncing, proposing, prevoting, precommitting, precommitting, signing)
	if w.shape.validators >= largeSet && chance(0.4) {
		at = collecting
	}
	m.await(at)
	if kind == lostDisk && !w.mayFail(v) {
		return
	}
	length := spread(5*time.Millisecond, max(30*w.shape.interval, 7*time.Second))
	w.say("%s meets %s, for %v", m.name, kind, length)
	w.count(string(kind))

	switch kind {
	case kill:
		m.kill()
	case restart:
		m.shutDown()
	case powerCut:
		m.cutPower()
	case blackout:
		m.cutPower()
		w.blackOut(length)
	case lostDisk:
		v.loseDisk()
	case pause:
		m.process.Stop()
		defer m.process.Resume()
	case partition:
		w.partition(m, length)
	case reset:
		other := oneOf(w.validators...).machine
		w.network.reset(route{m, other})
	case slowDisk:
		m.disk.slowUntil = w.now() + length
	case badDisk:
		m.disk.failing = true
		time.Sleep(2 * w.shape.interval)
		oneOf(m.kill, m.cutPower)()
		m.disk.failing = false
	case clockStep:
		m.process.SetSkew(oneOf[time.Duration](1, -1) * spread(100*time.Millisecond, time.Minute))
		defer m.process.SetSkew(0)
	}
	time.Sleep(length)
	if m.process == 0 {
		m.start()
	}
}

// mayFail reports whether a validator can become faulty with under a third of them so.
func (w *world) mayFail(v *validator) bool { return !v.sound() || w.faulty() < w.shape.tolerated() }

// blackOut cuts the power to most of the other validators in the same instant. They come back one by one.
func (w *world) blackOut(length time.Duration) {
	for _, v := range w.validators {
		if v.busy || chance(0.2) {
			continue
		}
		w.say("%s loses power too", v.name)
		v.busy = true
		v.cutPower()
		w.faulting.Go(func() {
			time.Sleep(spread(time.Millisecond, length))
			v.start()
			v.busy = false
		})
	}
}

// loseDisk takes the data back to a backup or to nothing, and sometimes what is beside the keys too.
func (v *validator) loseDisk() {
	w := v.world
	v.cutPower()
	backup, signaturesToo := oneOf(v.backup, nil), chance(0.5)
	w.say("%s has a backup: %t; loses signatures: %t", v.name, backup != nil, signaturesToo)
	v.disk.replace(dataDir, backup)
	v.forgotten = uint64(w.ballots.Highest()) + 1
	w.ballots.LoseData(v.index)
	if signaturesToo {
		v.disk.replace(keysDir, oneOf(backup, backup, nil))
		w.ballots.LoseSignatures(v.index)
	}
}

// partition puts a machine on one side, with some others. Sometimes it is cut off one way only.
func (w *world) partition(m *machine, length time.Duration) {
	company, ways := oneOf(0, 0.3, 0.5), oneOf("both", "both", "out", "in")
	all := append(slices.Clone(w.others), machinesOf(w.validators)...)
	side := slices.DeleteFunc(slices.Clone(all), func(other *machine) bool { return other != m && !chance(company) })
	for _, inside := range side {
		w.say("%s is on its side; the ways cut are %s", inside.name, ways)
		for _, outside := range all {
			if slices.Contains(side, outside) {
				continue
			}
			if ways != "in" {
				w.network.cut(route{inside, outside}, length)
			}
			if ways != "out" {
				w.network.cut(route{outside, inside}, length)
			}
		}
	}
}

func machinesOf(validators []*validator) (machines []*machine) {
	for _, v := range validators {
		machines = append(machines, v.machine)
	}
	return machines
}
