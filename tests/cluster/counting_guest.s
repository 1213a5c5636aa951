# A boot sector. For ever, it reads the count in the disk's second sector, and writes back one more.
# On the serial port it prints a dot for each count, E for an I/O error, and W if a read does not
# give what it last wrote.
        .code16
        .set buffer, 0x8000
        xor %ax, %ax
        mov %ax, %ds
        mov %ax, %es
        sti
        mov $2, %ah
        call transfer
        mov buffer, %esi
again:  inc %esi
        mov %esi, buffer
        mov $3, %ah
        call transfer
        movl $0, buffer
        mov $2, %ah
        call transfer
        mov $'.', %al
        cmp buffer, %esi
        je 1f
        mov $'W', %al
1:      call print
        hlt                     # until the timer's next tick
        jmp again

# The BIOS reads (AH=2) or writes (AH=3) one sector.
transfer:
        mov $1, %al
        mov $buffer, %bx
        mov $2, %cx
        mov $0x80, %dx
        int $0x13
        jnc 1f
        mov $'E', %al
print:  mov $0x3f8, %dx
        out %al, %dx
1:      ret

        .org 510
        .word 0xaa55
