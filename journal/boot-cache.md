# Boot reads stay on the host
