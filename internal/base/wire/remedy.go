package wire

// StandbyLagRemedy is the advice for writes that the standby or the link holds back. It is wrong if a
// primary shard does: the suspension would only add commits that the shard's recovery then rolls back.
const StandbyLagRemedy = "`plimsoll standby suspend` lets writes go on without the standby"
