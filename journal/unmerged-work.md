# Unmerged work

The designs in [patches/](patches) lost their comparison or were not finished, and are not part of the product. The journal entry that links a patch has its figures.
