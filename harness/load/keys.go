package load

import (
	"context"
	"crypto/rand"
	"sync"

	"tidewater.example/ferry/client"
	"tidewater.example/ferry/harness/app"
	"tidewater.example/ferry/harness/scenario"
)

// ownKeyLength is the length of an app's own key.
const ownKeyLength = 32

// keys holds the key of each call that was sent and whose outcome is not yet heard.
type keys struct {
	mu       sync.Mutex
	byNumber map[uint32]string
	// maker only makes keys.
	maker *client.Client
}

// newKey makes and keeps a call's key. Its last characters, which were random, give way to app.Key.
func (d *Driver) newKey(number uint32) string {
	var stem string
	if d.Plan.Clients.Keys == scenario.KeysOwn {
		stem = rand.Text()[:ownKeyLength-app.KeyLength]
	} else {
		stem, _ = d.keys.maker.NewKey(context.Background()) // Only the first key can fail, and send has made it.
		stem = stem[:len(stem)-app.KeyLength]
	}
	key := stem + app.Key(d.id(number), d.Calls.Call(number).Spec)
	d.keys.mu.Lock()
	defer d.keys.mu.Unlock()
	d.keys.byNumber[number] = key
	return key
}

// get returns "" for a call whose outcome was heard.
func (k *keys) get(number uint32) string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.byNumber[number]
}

func (k *keys) forget(number uint32) {
	k.mu.Lock()
	defer k.mu.Unlock()
	delete(k.byNumber, number)
}
