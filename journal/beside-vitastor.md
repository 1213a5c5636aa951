# Beside Vitastor
