package conn

func SetLeader(s *Shard, addr string) { s.target, s.targetLeads = addr, true }
