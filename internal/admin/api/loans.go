package api

// TornByLoss is the warning of each command that accepts the loss of some groups' writes.
const TornByLoss = "a command that spanned slots may keep its changes in other groups and lose them here; no key stays lent"
