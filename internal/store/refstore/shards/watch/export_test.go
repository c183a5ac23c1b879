package watch

func init() { minRelayedShards = 4 }
