# The plugins go where Debian's OpenStack and Proxmox VE look for them.
set(python lib/python3/dist-packages)
install(DIRECTORY openstack/millpond_openstack DESTINATION ${python} PATTERN __pycache__ EXCLUDE)
install(FILES openstack/nova_virt/millpond.py DESTINATION ${python}/nova/virt)
install(DIRECTORY proxmox/ DESTINATION share/perl5)
