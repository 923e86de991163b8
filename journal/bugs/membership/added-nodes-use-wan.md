# Adding several nodes copied contents over the WAN

- **Found by** a model tester.
- **Symptom.** 12 to 14 of the 40 MB that moved came from other sites.
- **Cause.** A fetch asked three local holders, and the previous owner was often not among them.
- **Fix.** A background fetch asks every node of its site first.
- **Cost.** In a site of more than three nodes, repair makes more LAN calls before it uses the WAN.
- **Test.** The scenario `adding_several_nodes_uses_wan`
