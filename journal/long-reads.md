# Long reads: reading ahead, and a herd of clones
