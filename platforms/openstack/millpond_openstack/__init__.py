"""Millpond for OpenStack Cinder. The module for Nova is nova.virt.millpond."""
