# What carrying still costs

## Floods

