# Where the time goes at full size

## The questions, written before the hires

A run on 32 cores holds at most a few hundred nodes, and has neither a network nor machines that lose their cores. So these need 128 machines.

1. Now that challenges cause no flood, where does the time of an order go at the peak on 4,096 nodes, and what do the machines spend their cores on?
2. What is the least that these machines could need?
3. After each large change to the data path: does the peak hold, and if not, what ran out?
