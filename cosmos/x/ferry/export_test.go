package ferry

// Config lets a test make a second keeper of the same stores.
func (k *Keeper) Config() Config { return k.config }
