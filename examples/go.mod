module example.com/baton/examples

go 1.26.8

require example.com/baton v0.0.0

replace example.com/baton => ../library
