# A client of Millpond's HTTP API, for one tenant. A call goes from manager to manager until one
# answers it, and takes effect once. It dies of any other error than those that it is to ignore.
package Millpond::Client;

use v5.36;

use HTTP::Tiny;
use JSON qw(decode_json encode_json);
use Time::HiRes qw(sleep time);

# For each list of managers, the place of the one to ask first.
my %preferred;

# Takes urls, certificate, token, tenant, and patience in seconds.
sub new ($class, %settings) {
    return bless { ignored => q{}, %settings }, $class;
}

# A client whose calls return nothing for that error.
sub ignoring ($self, $code) {
    return ref($self)->new($self->%*, ignored => $code);
}

sub cluster ($self) {
    return $self->_call('GET', '/v1/cluster');
}

sub get ($self, $path) {
    return $self->_call('GET', "/v1/tenants/$self->{tenant}/$path");
}

sub remove ($self, $path) {
    return $self->_call('DELETE', "/v1/tenants/$self->{tenant}/$path");
}

sub post ($self, $path, %body) {
    return $self->_call('POST', "/v1/tenants/$self->{tenant}/$path", encode_json(\%body));
}

# The items of all pages.
sub list ($self, $path, %query) {
    my @items;
    while (my $page = $self->get("$path?" . HTTP::Tiny->www_form_urlencode(\%query))) {
        push @items, $page->{items}->@*;
        $query{after} = $page->{next} // last;
    }
    return @items;
}

sub _call ($self, $method, $path, $body = undef) {
    my %headers = (Authorization => "Bearer $self->{token}", 'Content-Type' => 'application/json');
    $headers{'Idempotency-Key'} = _random_key() if $method ne 'GET';
    my @urls = $self->{urls}->@*;
    my $place = \($preferred{"@urls"} //= 0);
    my $deadline = time + $self->{patience};
    my $error;
    for (my $tries = 0; $tries < @urls || time < $deadline; ++$tries) {
        my $answer = $self->_send($method, $urls[$$place], $path, \%headers, $body);
        $error = $answer->{error} or return $answer;
        return if $error->{code} eq $self->{ignored};
        last if $error->{code} ne 'unavailable' && $error->{code} ne 'too_frequent';
        $$place = ($$place + 1) % @urls;
        sleep 0.2;
    }
    die "Millpond: $error->{message}\n";
}

sub _send ($self, $method, $url, $path, $headers, $body) {
    my $http = HTTP::Tiny->new(
        timeout => $self->{patience} / 3,
        verify_SSL => 1,
        SSL_options => { SSL_ca_file => $self->{certificate} },
        map { $_ => undef } qw(proxy http_proxy https_proxy),
    );
    my $response = $http->request($method, "$url$path", { headers => $headers, content => $body });
    # Proxmox's daemons check taint, and a manager that has proved its certificate is trusted.
    my ($text) = $response->{content} =~ /\A(.*?)\s*\z/s;
    my $answer = eval { decode_json($text) };
    return $answer if $answer;
    my $code = $text =~ /verif|SSL_ca_file/ ? 'invalid' : 'unavailable';
    return { error => { code => $code, message => "$url: $text" } };
}

# Perl's own generator repeats itself in the workers that a daemon forks.
sub _random_key () {
    open my $source, '<:raw', '/dev/urandom' or die "cannot open /dev/urandom: $!\n";
    sysread $source, my $bytes, 16;
    close $source;
    return unpack 'H*', $bytes;
}

1;
