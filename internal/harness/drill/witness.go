package drill

func (t *trial) hasWitness() bool { return t.cluster.Config().Witness != nil }
