# Prints what users with rules or a rate are answered.
from lib import *
c=Cluster(3,3,3,'notify_keyspace_events="KEA"',user('default','rights=["read","write","scan","operate","backup"]')+user('t','acl="~mine* ~{*}mine* %W~wo* %R~ro* &mine* &__key* +@all"')+user('nodel','acl="~* &* +@all -del -@dangerous -publish -keys"')+user('ro','acl="%R~* +@all"')+user('getonly','acl="~* +get +multi +exec +eval"')+user('sel','acl="(~a* +set +get +eval +mset +@transaction) (~b* +get +mget)"')+user('cap','rights=["read","write","scan"]\nrate=20'),flags=['--allow-flushall'])
a,t=c.conn(),c.conn('t',1)
a('CONFIG','SET','slowlog-log-slower-than',0)
def show(k,*x):
    r=k(*x); print('  ',' '.join(map(str,x))[:130],'->',str(r)[:260]); return r
for i in range(30): a('SET',f'hidden{i}','SECRET')
a('SET','{x}hidden','SECRET'); a('SET','wo1','SECRET'); a('SET','mine1','m')
print('replay'); i=rid(); s="redis.call('INCR',KEYS[1]) return redis.call('GET','{x}hidden')"
show(a,'ONCE',i,'EVAL',s,1,'{x}mine'); show(t,'ONCE',i,'EVAL',s,1,'{x}mine'); show(t,'ONCE',rid(),'EVAL',s,1,'{x}mine')
show(t,'SCAN',0,'COUNT',2); show(t,'SCAN',0,'MATCH','hidden1*'); show(t,'RANDOMKEY'); show(t,'KEYS','*')
for x in ['WATCH hidden1','UNWATCH','WATCH wo1','UNWATCH','SET wo1 x IFEQ y','SET wo1 x IFNE SECRET','DELEX wo1 IFEQ y','DELIFEQ wo1 y','APPEND wo1 a','SETRANGE wo1 0 S','STRLEN wo1','INCR wo1','TYPE wo1','RENAME wo1 {wo1}mine','COPY wo1 {wo1}mine','FLUSHALL','CLUSTER GETKEYSINSLOT 1 1','CLUSTER COUNTKEYSINSLOT 1','SLOWLOG GET','SLOWLOG EXPLAIN','CLIENT LIST','CLIENT KILL USER default','CONFIG SET loglevel debug','PUBLISH __keyevent@0__:expired hidden3','SPUBLISH hidden x','SSUBSCRIBE hidden','PUBSUB NUMSUB hidden','SCRIPT FLUSH','GETEX ro1 PERSIST','GETEX ro1','TOUCH ro1','XREADGROUP GROUP g c STREAMS ro1 >','XACK ro1 g 1-1','XGROUP DESTROY hidden1 g','XCONSUMERS hidden1 g','XINFO GROUPS hidden1','RESTORE hidden1 0 x REPLACE','ACL WHOAMI']: show(t,*x.split())
print('http')
for x in [('status','--keys'),('status','--clients'),('slowlog',),('compare',),('backup','--out',c.d+'/b'),('backup','--follow','--out',c.d+'/h'),('users',)]:
    try: r=c.run(*x,'--user','t',t=8); print('  ',x,r[0],'LEAK' if 'hidden' in r[1] else '',r[1][-200:])
    except subprocess.TimeoutExpired: print(x,'runs on')
import urllib.request
for p in ['status','metrics','']:
    for n in range(3): print(p,'hidden' in urllib.request.urlopen(f'http://127.0.0.1:{21200+n}/{p}').read().decode(),end=' ')
print('\nnodel'); n=c.conn('nodel',2)
for x in [('ONCE',rid(),'del','k'),('ONCE',rid(),'ONCE',rid(),'DEL','k'),('EVAL',"return redis.call('dEl',KEYS[1])",1,'k'),('EVAL',"return redis.call('ONCE','%s','DEL',KEYS[1])"%rid(),1,'k'),('EVAL',"return redis.call('PUBLISH','a','b')",0),('EVAL',"return redis.call('DEL',KEYS[2])",2,'k','j'),('DEL','k','j'),('MULTI',),('ONCE',rid(),'DEL','k','j'),('EXEC',)]: show(n,*x)
print('ro'); r=c.conn('ro')
for x in [('EVAL',"return redis.call('SET','k',1)",0),('EVAL',"return redis.call('GET',KEYS[1])",1,'hidden1'),('FLUSHALL',),('ONCE',rid(),'GETEX','k'),('PUBLISH','a','b')]: show(r,*x)
print('sel'); r=c.conn('sel')
for x in [('MSET','a1',1,'b1',2),('EVAL',"return redis.call('SET','{a1}',1)",1,'a1'),('EVAL',"return redis.call('SET','b{a1}',1)",1,'a1'),('EVAL',"return redis.call('GET','b{a1}')",1,'a1'),('MGET','a1','b1')]: show(r,*x)
print('switch of user in mid-state')
k=c.conn(); k('WATCH','hidden1'); show(k,'AUTH','t','pw'); k('MULTI'); show(k,'AUTH','default','pw'); show(k,'GET','hidden1'); show(k,'EXEC')
k=c.conn('t'); 
for x in [('GET','hidden1'),('AUTH','default','bad'),('GET','hidden1'),('HELLO',2,'AUTH','default','bad'),('GET','hidden1'),('RESET',),('GET','hidden1')]: k.send(*x)
print([k.read() for _ in range(7)])
print('cap 20/s, 2 s each')
for name,cmd in [('get',['GET','k']),('mget100',['MGET']+['{a}%d'%i for i in range(100)]),('script',['EVAL',"for i=1,100 do redis.call('INCR',KEYS[1]) end",1,'k']),('keyless script',['EVAL','return 1',0]),('scan',['SCAN',0]),('keys',['KEYS','*']),('dbsize',['DBSIZE']),('randomkey',['RANDOMKEY']),('pub',['PUBLISH','a','b']),('watch',['WATCH','k']),('across',['MSET','a',1,'b',2,'c',3]),('blpop',['BLPOP','q',0.001]),('xread',['XREAD','STREAMS','s','0']),('script load',['SCRIPT','LOAD','return 1'])]:
    k=c.conn('cap'); e=time.time()+2; m=0
    while time.time()<e: m+=not isinstance(k(*cmd),Err)
    print('  ',name,m)
e=time.time()+2; m=0
while time.time()<e: k=c.conn('cap'); m+=not isinstance(k('GET','k'),Err)
print('   reconnecting',m)
k=c.conn('cap'); b=time.time(); k.send('MULTI'); [k.send('INCR','k') for _ in range(100)]; k.send('EXEC'); r=[k.read() for _ in range(102)]; print('   multi of 100',time.time()-b,str(r[-1])[:80], set(r[:-1]))
b=time.time(); print(c.conn('cap')('GET','k'),time.time()-b)
