package main

import (
	"math"
	"math/rand/v2"
	"time"
)

// In a run the seed is behind package rand's own functions.

func oneOf[T any](choices ...T) T { return choices[rand.N(len(choices))] }

func chance(probability float64) bool { return rand.Float64() < probability }

func between(least, most time.Duration) time.Duration { return least + rand.N(most-least+1) }

// spread draws each order of magnitude as often as any other.
func spread(least, most time.Duration) time.Duration {
	return time.Duration(float64(least) * math.Pow(float64(most)/float64(least), rand.Float64()))
}

func shuffled[T any](items []T) (out []T) {
	for _, i := range rand.Perm(len(items)) {
		out = append(out, items[i])
	}
	return out
}

// must is for errors of the simulation itself.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
