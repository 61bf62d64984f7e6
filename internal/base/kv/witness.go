package kv

// WitnessNode addresses the deployment's witness, which is a member of neither site.
const WitnessNode = MaxNodeID + 1
