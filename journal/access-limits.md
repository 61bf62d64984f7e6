# What the limits on callers leave open
