# K20: a cold coordinator failed the test of a damaged voter

- **Found by** models: `DamagedRowsIT.damagedNodeKeepsItsVotesWhileAnotherIsRebuilt` failed now and then on a loaded machine.
- **Reproduction.** It passed 15 runs under light load, in which nearly all requests above 400 ms were the first through the rebuilt node.
  With nine busy processes on its two CPUs, one run of three failed: that node's first three writes got `Overloaded`. The removal of a damaged block held the store's lock for at most 64 ms under light load.
- **Cause.** The first writes of a coordinator load and link about 150 classes on its event loops. The test's nodes run without the cache of `bin/train`. The damage plays no part.
- **Change.** The test was replaced by one whose driver does not use the rebuilt node as coordinator. It still allows no error. It passed five runs of five under that load.
- **Open.** That changes nothing in the product: a cold coordinator that is short of CPU still fails requests.
- **In 0.7.0** the strict test is [restored](../loosened-tests.md).
